# Bug 704: `gateway_keys = []` stopped a guardian's start

**Found by** a separate check of the promises.

**How it showed.** An operator who took the last key off the list in `guardian.toml` got "invalid value '' for '--gateway-keys'".

**The cause.** A list becomes a flag's text, and empty text is one empty item.

**The fix.** An empty list counts as not given, for every option. It costs nothing.

**The test.** `an_empty_list_in_the_file_lists_nothing`.
