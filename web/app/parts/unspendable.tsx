import type { VNode } from "preact";
import { worth, type Overview } from "../../core/index.ts";
import { isFinalOffline } from "../sales.ts";
import { figure } from "../wording.ts";

/** The money that the balance leaves out. It goes wherever that is shown, or the money would seem lost. */
export function Unspendable(props: Overview & { class?: string }): VNode {
  const { balance, operations, isRestoring } = props;
  const paid = worth(operations.filter(isFinalOffline).flatMap(({ notes }) => notes));
  const lines: [bigint, string][] = [
    [balance.pending, "waiting for an answer"],
    [paid, "paid, and can be spent once you are online"],
    [balance.locked - paid, "locked to you, and not final yet"],
    [isRestoring ? 0n : balance.unconfirmed, "not final yet"],
  ];
  return (
    <>
      {lines.map(
        ([amount, state]) =>
          amount > 0n && (
            <p class={props.class}>
              {figure(amount)} more is {state}
            </p>
          ),
      )}
    </>
  );
}
