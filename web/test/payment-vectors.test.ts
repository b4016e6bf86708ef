// The vectors and the rules of `docs/payments.md`.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { ALONE } from "../core/crew.ts";
import { string, u64 } from "../core/protocol/borsh.ts";
import { ChequeText, lockedSeed, markedSalt, RootText } from "../core/protocol/fixed-tags.ts";
import { tagSecretOf } from "../core/protocol/fixed-tags.ts";
import { lock, Payee } from "../core/protocol/locks.ts";
import { expand } from "../core/protocol/notes.ts";
import { acknowledgement, digestOf, ProofText, RequestText } from "../core/protocol/payments.ts";
import { signRequest, tokenId, type Terms } from "../core/protocol/payments.ts";
import { inputsDigest, requestId } from "../core/protocol/request.ts";
import { hash, publicKey, sign } from "../core/protocol/signing.ts";
import { fewest } from "../core/wallet/plan/change.ts";
import { memoOf, NO_STAMP } from "../core/wallet/operations/pointers.ts";
import { Outputs } from "../core/wallet/operations/outputs.ts";
import { saltsOfPage } from "../core/wallet/operations/pages.ts";
import { Secrets } from "../core/wallet/seed.ts";
import { repeated } from "./example.ts";

const secrets = new Secrets(`${"abandon ".repeat(11)}about`, repeated("01"));
const [payee, secret] = [secrets.address("04".repeat(16)), secrets.payee("04".repeat(16))];
const short: Terms = { payee, amount: 1250n, id: "", memo: "", expiresS: null, deliverTo: null };
const long: Terms = {
  ...short,
  id: "A-1042",
  memo: "2 × café <b>",
  expiresS: 1_800_000_000n,
  deliverTo: "https://shop.example/pay",
};

test("requests, an answer and a proof are those of the document", () => {
  const [request, id] = [signRequest(long, secret), tokenId(["07", "06"].map(serial))];
  const value = { tokenId: id, signature: sign(secret, acknowledgement(long, id)) };
  const vectors = {
    "short digest": digestOf(short),
    "short request": RequestText.format(signRequest(short, secret)),
    "long digest": digestOf(long),
    "long request": RequestText.format(request),
    "token id": id,
    "paid signature": value.signature,
    proof: ProofText.format({ request, evidence: { kind: "acknowledged", value } }),
  };
  const lines = Object.entries(vectors).map(([name, vector]) => `${name.padEnd(16)}${vector}\n`);
  assert.equal(readFileSync("../docs/payments.md", "utf8").split("```\n").at(-2), lines.join(""));
  const link = `https://mint.example/#${vectors["long request"].toUpperCase()}`;
  assert.deepEqual(RequestText.parse(link), request);
});

test("a request is refused if it breaks a rule, or was changed after it was signed", () => {
  assert.equal(RequestText.parse(written({})).terms.memo, "tea");
  for (const flaw of [
    { amount: 0n },
    { amount: 2n ** 45n + 1n },
    { memo: "é".repeat(129) },
    { memo: "two\nlines" },
    { memo: "\u202e05.21" },
    { url: "javascript:alert(1)" },
    { url: "https://shop.example@thief.example/" },
    { url: "https://shop.example/#pay" },
    { signer: repeated("09") },
  ])
    assert.throws(() => RequestText.parse(written(flaw)), { code: 154 });
});

function serial(byte: string): { serial: string } {
  return { serial: repeated(byte) };
}

/** As a payee would write it who keeps no rule. */
function written({
  amount = 5n,
  memo = "tea",
  url = "https://a.example",
  signer = secret,
}): string {
  const texts = [string.write(""), string.write(memo), Uint8Array.of(0, 1), string.write(url)];
  const terms = concatBytes(Payee.write(payee), u64.write(amount), ...texts);
  const signature = hexToBytes(sign(signer, hash("payment-request", terms)));
  const data = concatBytes(Uint8Array.of(1), terms, signature);
  return bech32m.encode("hmrequest", bech32m.toWords(data), false);
}

test("roots, pointers, stamps and cheques are those of the shared vectors", async () => {
  const vectors: Record<string, string> = JSON.parse(
    readFileSync("../spec/payment-vectors.json", "utf8"),
  );
  const { inputs_digest: digest, request_salt: salt, keyset, token_id: token } = vectors;
  const { terms } = RequestText.parse(vectors["request_text"]!);
  const [nonce, slot] = [secrets.paymentNonce(terms), Secrets.ofSlot(payee)];
  const root = secrets.root(payee, nonce);
  const tag = publicKey(tagSecretOf(root));
  const [seed, stamp] = [lockedSeed(root, digest!, 1), secrets.stamp(tag, token!)];
  const page = { salt: vectors["page_pointer"]!, key: repeated("00") };
  const cheque = ChequeText.parse(vectors["cheque_text"]!);
  const { summary } = await Outputs.of(
    { crew: ALONE, secrets },
    {
      fixed: { tag: payee.key, lock: cheque },
      inputsDigest: inputsDigest({ kind: "withMemo", value: cheque }),
      keyset: cheque.keyset,
      denominations: fewest(cheque.amount),
      payout: null,
    },
  );
  assert.deepEqual(vectors, {
    ...vectors,
    payment_nonce: nonce,
    root,
    payment_tag: tag,
    locked_seed: seed,
    locked_serial: lock(payee, { keyset: keyset!, denomination: 4, nonce: expand(seed).secret })
      .serial,
    claimed_seed: secrets.claimedSeed(tag, digest!, 1),
    stamp,
    payer_pointer: memoOf(secrets, salt!, payee),
    payee_pointer: memoOf(secrets, salt!, { salt: NO_STAMP, key: tag }),
    claim_memo: memoOf(secrets, salt!, { salt: stamp, key: tag }),
    page_tag_1: secrets.address(saltsOfPage(secrets, memoOf(secrets, salt!, page))[1]!).key,
    slot: secrets.slot(1, 2),
    slot_tag_1: publicKey(slot.tag(1)),
    slot_memo: memoOf(slot, salt!, { salt: payee.salt, key: secrets.oneTimeKey(terms) }),
    marked_salt: markedSalt(payee.salt),
    restore_salt: secrets.restoreSalt(7, Uint8Array.of(1, 2)),
    root_text: RootText.format({ ...payee, root }),
    cheque_text: ChequeText.format(cheque),
    cheque_request_id: requestId(payee.federation, summary),
    cheque_token_id: tokenId(cheque.notes),
  });
});
