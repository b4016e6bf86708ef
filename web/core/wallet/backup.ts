import type { Federation } from "../protocol/federation.ts";
import { InviteText, PayeeText } from "../protocol/text.ts";
import { amendedFor } from "./context.ts";
import type { Purse } from "./store/purse.ts";

/** All that a restore needs. It covers no token that was received and is not yet reissued. */
export interface Backup {
  words: string;
  /** The words do not say which mint they were used at, or where it is. */
  invite: string;
  /** The addresses of the unclaimed locked payments that the words alone do not find. */
  payees: string[];
  /** Of the wallets that an earlier release has replaced here, until `forgetFormerWords`. */
  formerWords: string[];
}

export function backupOf(mint: Federation, purse: Purse): Backup {
  const { words, operations, formerWords } = purse;
  // A browser cannot use the guardians, but the command line can.
  const { gateways, guardians: amended } = amendedFor(mint, purse);
  const listed = mint.guardians.map(({ url }) => url);
  const guardians = amended.concat(listed.filter((url, i) => url !== amended[i]));
  const payees = operations.flatMap(({ payee, status, lacksMemo }) =>
    payee && lacksMemo && (status === "unclaimed" || status === "pending")
      ? [PayeeText.format(payee)]
      : [],
  );
  payees.push(...operations.flatMap(({ search }) => search?.payees ?? []).map(PayeeText.format));
  const invite = InviteText.format({ fingerprint: mint.fingerprint, gateways, guardians });
  return { words, invite, payees: [...new Set(payees)], formerWords };
}
