// Whether this device may pay from its notes. See "Ownership" in `docs/wallet.md`.

import { random32, type Hex } from "../../protocol/borsh.ts";

/** In rising order. The command line has one more, since it can tell that its files are a copy. */
export const STATES = ["sole", "unverified", "contested", "overtaken"] as const;
export type State = (typeof STATES)[number];
export type Event = "refused" | "notice_read" | "checked";

export interface Ownership {
  state: State;
  /** It is new after each event, so that a check does not answer one that came after its question. */
  id?: Hex;
  /** While `unverified`: a restore that filed no notice would have spent one of these. */
  serials?: Hex[];
  /** While `overtaken`: the id of the other device's notice, if there is only one. */
  notice?: Hex;
}

export function after(state: State, event: Event): State {
  if (event === "checked") return "sole";
  const entered = event === "refused" ? "contested" : "overtaken";
  return STATES.indexOf(entered) > STATES.indexOf(state) ? entered : state;
}

export function meet(purse: { ownership: Ownership }, event: Event): void {
  purse.ownership = { state: after(purse.ownership.state, event), id: random32() };
}

/** Otherwise the wallet has seen another device at work, and must first ask the mint what is left. */
export function mayPay({ ownership: { state } }: { ownership: Ownership }): boolean {
  return state === "sole" || state === "unverified";
}
