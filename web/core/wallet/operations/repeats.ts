// A token that is shown a second time. A payer may do that on purpose, so it is never a success.

import { Code, Problem } from "../../errors.ts";
import { tokenId } from "../../protocol/payments.ts";
import { mayBeDoneElsewhere, type Operation } from "../operation.ts";
import { NAME, operationsNamed } from "../store/past.ts";
import { figure, type Held, type Purse } from "../store/purse.ts";

/** Error 715 for a whole token that the wallet has taken before, with the operation that took it. */
export class Repeated extends Problem {
  constructor(
    readonly first: Operation,
    purse: Purse,
  ) {
    super(
      Code.seenBefore,
      `This wallet has had this token before, and ${outcomeOf(first, purse)}. It is no new payment.`,
    );
  }
}

export function refuseRepeat(purse: Purse, notes: Held[]): void {
  const [first] = operationsNamed(purse, [NAME.received(tokenId(notes))]);
  if (first) throw new Repeated(first, purse);
}

function outcomeOf(first: Operation, purse: Purse): string {
  const { status, amount, lost } = first;
  if (mayBeDoneElsewhere(first)) return "found it spent, perhaps by a copy of this wallet";
  if (status === "failed") return "got nothing for it";
  if (lost > 0n)
    return `found ${figure(purse, lost)} of its ${figure(purse, amount)} already spent`;
  if (status === "pending" && first.isFinal) return "took it as a final payment then";
  return status === "pending" ? "that payment is not final yet" : "received the money then";
}
