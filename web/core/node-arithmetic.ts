// The quicker arithmetic that Node can be given: BLS12-381 in WebAssembly, and OpenSSL's Ed25519.

import { verify } from "node:crypto";
import { useCurve } from "./protocol/curve.ts";
import { usePlatform } from "./protocol/signing.ts";
import { loadWasmCurve } from "./protocol/wasm-curve.ts";

/** It holds for the caller's thread. */
export async function useNodeArithmetic(): Promise<void> {
  useCurve(await loadWasmCurve());
  usePlatform({
    // OpenSSL takes longer to read a secret key than JavaScript takes to use it, and far longer on many threads.
    importsKeysQuickly: false,
    verify(signature, message, key) {
      const jwk = { kty: "OKP", crv: "Ed25519", x: Buffer.from(key).toString("base64url") };
      return verify(null, message, { key: jwk, format: "jwk" }, signature);
    },
  });
}
