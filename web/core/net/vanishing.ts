// Telling a gateway that is gone from one that is slow. No fixed wait could, since the link or the mint may be slow,
// or a crowd may be at every gateway. So a silent one is probed, and is passed over only if it leaves that
// unanswered while another one answers.

import {
  NEXT_GATEWAY_AFTER_MS,
  PROBE_AFTER_MS,
  PROBE_HEAD_START_MS,
  PROBE_QUICK_MS,
  PROBE_SLOWNESS_FACTOR,
} from "../limits.ts";

/** Whether the gateway answers anything at all. */
export type Probe = (url: string) => Promise<boolean>;

/** Ends if `silent` seems to be gone, with the place among the `rivals` of one that is not. Otherwise it ends with `over`. */
export async function vanishes(
  probe: Probe,
  silent: string,
  rivals: string[],
  over: AbortSignal,
): Promise<number | undefined> {
  for (let headStartMs = PROBE_HEAD_START_MS; await sleep(PROBE_AFTER_MS, over), !over.aborted;) {
    const [began, round] = [performance.now(), new AbortController()];
    const stop = () => round.abort();
    over.addEventListener("abort", stop);
    const lives = probe(silent).then(async (isThere) => {
      if (!isThere) await sleep(NEXT_GATEWAY_AFTER_MS - PROBE_AFTER_MS, round.signal);
      return isThere || undefined;
    });
    const other =
      rivals.length > 0
        ? firstToAnswer(probe, rivals, headStartMs, round.signal)
        : sleep(NEXT_GATEWAY_AFTER_MS - PROBE_AFTER_MS, round.signal).then(() => undefined);
    const first = await Promise.race([lives, other]);
    over.removeEventListener("abort", stop);
    stop();
    if (first !== true) return first;
    const tookMs = performance.now() - began;
    // The gateway is behind, or the link is slow. Further probes would only add to that.
    if (tookMs > PROBE_AFTER_MS) await sleep(Infinity, over);
    headStartMs = Math.max(headStartMs, 2 * tookMs);
  }
  return undefined;
}

/** Probes one after the other, while those before fail or are silent. It never ends if none answers. */
function firstToAnswer(probe: Probe, urls: string[], delayMs: number, signal: AbortSignal) {
  return new Promise<number>((found) => {
    const race = async (url: string, place: number) => {
      const began = performance.now();
      if (!(await probe(url))) return;
      // Where all are slow, one that is a little slower is not gone.
      await sleep(PROBE_SLOWNESS_FACTOR * (performance.now() - began - PROBE_QUICK_MS), signal);
      found(place);
      await sleep(Infinity, signal);
    };
    void sleep(delayMs, signal).then(async () => {
      for (const [place, url] of urls.entries())
        if (!signal.aborted)
          await Promise.race([race(url, place), sleep(NEXT_GATEWAY_AFTER_MS, signal)]);
    });
  });
}

/** It ends early with the signal. */
export async function sleep(ms: number, signal: AbortSignal): Promise<void> {
  if (ms <= 0 || signal.aborted) return;
  await new Promise<void>((resolve) => {
    const wake = () => (clearTimeout(timer), signal.removeEventListener("abort", wake), resolve());
    const timer = ms < Infinity ? setTimeout(wake, ms) : undefined;
    signal.addEventListener("abort", wake);
  });
}
