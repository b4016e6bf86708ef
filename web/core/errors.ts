/** The numbers are those of `docs/protocol.md`, `docs/wallet-commands.md` and `docs/reserve.md`. */
export const Code = {
  malformed: 101,
  unknownKeyset: 106,
  duplicateNote: 107,
  forgedNote: 111,
  unattestedDeposit: 113,
  badPayout: 114,
  wrongText: 151,
  mistyped: 152,
  newerVersion: 153,
  senselessText: 154,
  severalTexts: 155,
  spent: 201,
  tagUsed: 202,
  keysetClosed: 203,
  overdraft: 204,
  keysetRetired: 205,
  payoutsBacklogged: 303,
  paused: 304,
  insufficientFunds: 602,
  windingDown: 608,
  noFunds: 625,
  noWallet: 701,
  otherMintsWallet: 702,
  busy: 703,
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
  mustRestore: 727,
  badRoute: 728,
  expired: 730,
  alreadyPaid: 731,
  badRequest: 733,
  falseProof: 734,
  givenUp: 736,
  badCashOut: 739,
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

  /** Whether the call that threw it has started nothing. */
  get mayRepeat(): boolean {
    return this.code !== Code.unfinished;
  }
}

/** An unsigned word that a call must wait. It settles nothing, so the operation stays pending. */
export class Delay extends Problem {
  constructor(override readonly code: DelayCode) {
    super(code, DELAYS[code]);
  }
}

export type DelayCode = keyof typeof DELAYS;

export const DELAYS = {
  [Code.payoutsBacklogged]:
    "Too many payouts are waiting for the reserve, which is slow or down. Payments still work.",
  [Code.paused]:
    "The reserve has lost part of its records. Deposits and redemptions wait until the operators mend that. Payments still work.",
  [Code.noFunds]: "Your account at the reserve is empty. This is made as soon as it holds enough.",
};

export function isSilence(error: unknown): boolean {
  return error instanceof Problem && error.code === Code.noAnswer;
}

/** Guards a conclusion drawn from what another party sent. */
export function believe(condition: unknown, what: string): asserts condition {
  if (!condition) throw new Problem(Code.noAnswer, `An answer cannot be believed: ${what}.`);
}

/** For a question that the caller can do without. */
export function ignoreSilence(error: unknown): undefined {
  if (!(error instanceof Problem && error.code === Code.noAnswer)) throw error;
}
