// Delivering a token to a shop. See "Delivery" in `docs/payments.md`.

import { believe } from "../errors.ts";
import type { Hex } from "../protocol/borsh.ts";
import { acknowledgement, REFUSALS, RequestText } from "../protocol/payments.ts";
import type { Answer, PaymentRequest } from "../protocol/payments.ts";
import { isSigned } from "../protocol/signing.ts";
import { ask, utf8, type Connection } from "./http.ts";

/** Asks until the shop has signed for the token with this id, or has refused it. Or else it is error 721. */
export function deliver(
  connection: Connection,
  request: PaymentRequest,
  token: string,
  tokenId: Hex,
): Promise<Exclude<Answer, { status: "pending" }>> {
  const { terms } = request;
  return ask(connection, [terms.deliverTo!], {
    party: "shop",
    path: "",
    body: JSON.stringify({ request: RequestText.format(request), token }),
    verify(bytes) {
      const { status, signature } = JSON.parse(utf8(bytes));
      if (REFUSALS.includes(status)) return { status };
      believe(status === "paid", "it decides nothing");
      const signed = acknowledgement(terms, tokenId);
      believe(isSigned(terms.payee.key, signed, signature), "the payee has not signed it");
      return { status, signature };
    },
  });
}
