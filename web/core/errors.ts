/** The numbers are those of `docs/protocol.md`, `docs/wallet.md` and `docs/reserve.md`. */
export const Code = {
  malformed: 101,
  unknownKeyset: 106,
  duplicateNote: 107,
  forgedNote: 111,
  badPayout: 114,
  wrongText: 151,
  mistyped: 152,
  newerVersion: 153,
  senselessText: 154,
  spent: 201,
  tagUsed: 202,
  keysetClosed: 203,
  overdraft: 204,
  payoutsBacklogged: 303,
  noWallet: 701,
  otherMintsWallet: 702,
  storage: 704,
  otherWords: 705,
  badAmount: 711,
  notEnough: 712,
  noExactNotes: 713,
  otherMint: 714,
  seenBefore: 715,
  notUnclaimed: 716,
  lockedToOther: 717,
  lockedToEarlierAddress: 718,
  badWords: 719,
  noAnswer: 721,
  unfinished: 722,
  partlyPaid: 723,
  changeUnfinished: 724,
} as const;

/** Anything that can go wrong without a bug. The message is fit to show to a member. */
export class Problem extends Error {
  override readonly name = "Problem";

  constructor(
    readonly code: number,
    message: string,
  ) {
    super(message);
  }
}

/** Guards a conclusion drawn from what another party sent. */
export function believe(condition: unknown, what: string): asserts condition {
  if (!condition) throw new Problem(Code.noAnswer, `An answer cannot be believed: ${what}.`);
}
