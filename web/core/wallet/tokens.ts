// Notes into tokens, and tokens into verified notes. None of it needs a network.

import { Code, Problem } from "../errors.ts";
import { TOKEN_NOTES_MAX } from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import { lock, type Payee } from "../protocol/locks.ts";
import { lengthen, shorten, verifyNotes } from "../protocol/notes.ts";
import { findCode } from "../protocol/pasted.ts";
import { publicKey } from "../protocol/signing.ts";
import { LockedTokenText, PayeeText, TokenText } from "../protocol/text.ts";
import type { Unclaimed } from "./operation.ts";
import type { Held } from "./purse.ts";
import type { Secrets } from "./secrets.ts";

/** The state of a payment whose token holds these notes. Locked ones have a nonce as their `secret`. */
export function handOver(mint: Federation, notes: Held[], payee?: Payee): Unclaimed {
  const short = notes.map((note) => ({
    ...note,
    nonce: note.secret,
    signature: shorten(note.signature),
  }));
  return {
    status: "unclaimed",
    token: payee
      ? LockedTokenText.format({ payee, notes: short })
      : TokenText.format({ federation: mint.id, notes: short }),
    // A payee spends locked notes all at once, and any but the largest would be told from its padding.
    serials: (payee ? notes.slice(-1) : notes).map(({ serial }) => serial),
  };
}

/**
 * The notes of a token, if the mint signed them and these secrets can spend them. A locked token
 * also gives the salt of the address that it is for. Whether a note is fresh is not decided here.
 */
export function openToken(
  mint: Federation,
  secrets: Secrets,
  text: string,
  countMax = TOKEN_NOTES_MAX,
): { notes: Held[]; salt?: Hex } {
  const token = findCode(text, "hmtoken", "hmlocked");
  const form = LockedTokenText.matches(token) ? LockedTokenText : TokenText;
  if (form.parse(token).notes.length > countMax)
    throw new Problem(Code.senselessText, "This token has too many notes.");
  const opened = LockedTokenText.matches(token)
    ? openLocked(mint, secrets, token)
    : openPlain(mint, token);
  if (new Set(opened.notes.map(({ serial }) => serial)).size < opened.notes.length) {
    throw new Problem(Code.duplicateNote, "This token holds the same note twice.");
  }
  verifyNotes(mint, opened.notes);
  return opened;
}

export function parsePayee(mint: Federation, text: string): Payee {
  const payee = PayeeText.parse(text);
  if (payee.federation !== mint.id)
    throw new Problem(Code.otherMint, "That address is from another mint.");
  return payee;
}

function openPlain(mint: Federation, text: string) {
  const { federation, notes } = TokenText.parse(text);
  if (federation !== mint.id) throw otherMint();
  return {
    notes: notes.map((note) => ({
      ...note,
      serial: publicKey(note.secret),
      signature: lengthen(note.signature),
    })),
  };
}

function openLocked(mint: Federation, secrets: Secrets, text: string) {
  const { payee, notes } = LockedTokenText.parse(text);
  if (payee.federation !== mint.id) throw otherMint();
  if (payee.key !== secrets.address(payee.salt).key) {
    throw new Problem(Code.lockedToOther, "This token is locked to someone else.");
  }
  const secret = secrets.payee(payee.salt);
  const held = notes.map((note) => {
    const { keyset, denomination, signature } = note;
    return { keyset, denomination, secret, ...lock(payee, note), signature: lengthen(signature) };
  });
  return { notes: held, salt: payee.salt };
}

const otherMint = () => new Problem(Code.otherMint, "This token is from another mint.");
