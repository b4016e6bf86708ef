# Bug 1673: three texts were read in part, with no objection

**Mended.** A separate test of the clients saw each once.

| text | what happened | now | test |
|---|---|---|---|
| An unquoted `1,50 Euro` in a payroll with commas and a memo | It paid 1.00, with the memo "50 Euro". | It is refused, as `1,50 EUR` was. | `doubt_is_refused_with_its_cause` |
| A bank's entry with no status, or with `Book` | It was left out of a notification. | The first is refused, and the second is booked. | `a_bad_file_is_refused_with_its_cause`, `versions_prefixes_and_encodings_give_the_same_entry` |
| Two members' references in a teller's call | One of them was taken. | It is refused. | `test_two_references_name_nobody` |
