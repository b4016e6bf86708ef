import type { VNode } from "preact";
import type { Props } from "../app.tsx";
import { useLoaded } from "../hooks.ts";
import { figure, when } from "../wording.ts";

/** The member's sales that are not paid in full, newest first. */
export function OpenRequests({ wallet, operations }: Props): VNode | null {
  const requests = useLoaded(() => wallet.openRequests(), [operations]) ?? [];
  if (requests.length === 0) return null;
  return (
    <>
      <h2>Open requests</h2>
      <ul class="card history" aria-label="Open requests">
        {requests.toReversed().map(({ request, terms, missing, timeMs }) => (
          <li key={request}>
            <a href={`#ask/${request}`}>
              <span>
                <b>
                  <bdi>{terms.memo || "Request"}</bdi>
                </b>
                <small>{when(timeMs)}</small>
              </span>
              <b class="quiet">{figure(missing)}</b>
            </a>
          </li>
        ))}
      </ul>
    </>
  );
}
