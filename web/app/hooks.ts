import { useEffect, useRef, useState } from "preact/hooks";
import { Problem } from "../core/index.ts";

/** Shows another screen. With `replace`, going back skips the one that is left. */
export function go(route: string, how: "push" | "replace" = "push"): void {
  if (how === "push") location.hash = route;
  else location.replace(`#${route}`);
}

export const useRoute = () => useWindow(() => location.hash.slice(1), ["hashchange"]);
export const useIsOnline = () => useWindow(() => navigator.onLine, ["online", "offline"]);

/** Asks the browser not to delete the site's data when it is short of space. Returns whether it agrees. */
export function usePersistence(): boolean {
  const [isGranted, setIsGranted] = useState(false);
  // A browser decides by how much the site is used, so a refusal is not its last word.
  useEffect(() => void navigator.storage?.persist().then(setIsGranted, () => {}), []);
  return isGranted;
}

/** Does `work` now, and again some time after each end, while the screen shows and is online. */
export function useRepeatedly(
  work: () => Promise<unknown>,
  pauseMs: number,
  inputs: unknown[],
): void {
  const isOnline = useIsOnline();
  useEffect(() => {
    if (!isOnline) return;
    let isStopped = false;
    void (async () => {
      while (!isStopped) {
        // A failure here changes nothing, and the screens show what is still waiting.
        await work().catch(console.warn);
        await new Promise((resolve) => setTimeout(resolve, pauseMs));
      }
    })();
    return () => void (isStopped = true);
  }, [isOnline, ...inputs]);
}

/** Begins `work` now and at every interval, even if the last has not ended. Tells its latest error, and if it is slow. */
export function useRegularly(work: () => Promise<unknown>, intervalMs: number, inputs: unknown[]) {
  const [error, setError] = useState<unknown>();
  const [running, setRunning] = useState<Promise<unknown>[]>([]);
  const isOnline = useIsOnline();
  useEffect(() => {
    if (!isOnline) return;
    const begin = () => {
      const run = work().then(() => setError(undefined), setError);
      setRunning((others) => [...others, run]);
      void run.then(() => setRunning((all) => all.filter((it) => it !== run)));
    };
    begin();
    const timer = setInterval(begin, intervalMs);
    return () => clearInterval(timer);
  }, [isOnline, ...inputs]);
  return { error, isSlow: useIsLong(isOnline && running.length > 0) };
}

/** Begins `work` at every interval while `isWanted`, with a network or without. */
export function useInterval(work: () => unknown, intervalMs: number, isWanted: boolean): void {
  const latest = useRef(work);
  latest.current = work;
  useEffect(() => {
    if (!isWanted) return;
    const timer = setInterval(() => latest.current(), intervalMs);
    return () => clearInterval(timer);
  }, [isWanted]);
}

/** Whether this wait, if there is one, has lasted so long that the member should be told. */
export function useIsLong(wait: unknown): boolean {
  const [long, setLong] = useState<unknown>();
  useEffect(() => {
    if (!wait) return;
    const timer = setTimeout(() => setLong(wait), LONG_MS);
    return () => (clearTimeout(timer), setLong(undefined));
  }, [wait]);
  return !!wait && long === wait;
}

const LONG_MS = 4000;

/** What `load` gave last. It is called again when an input changes. */
export function useLoaded<T>(load: () => Promise<T>, inputs: unknown[]): T | undefined {
  const [value, setValue] = useState<T>();
  useEffect(() => {
    let isStale = false;
    load().then((it) => isStale || setValue(it), console.warn);
    return () => void (isStale = true);
  }, inputs);
  return value;
}

/**
 * Whether the member can have read this question. Its button may appear under a finger that is still tapping
 * the one before, so it counts only once the screen has been left alone for a moment.
 */
export function useIsRead(question: string | undefined): boolean {
  const [read, setRead] = useState<string>();
  useEffect(() => {
    if (question === undefined) return;
    const listening = new AbortController();
    let timer: ReturnType<typeof setTimeout>;
    const wait = () => {
      clearTimeout(timer);
      timer = setTimeout(() => (listening.abort(), setRead(question)), READING_MS);
    };
    wait();
    addEventListener("pointerdown", wait, { signal: listening.signal, capture: true });
    return () => (listening.abort(), clearTimeout(timer), setRead(undefined));
  }, [question]);
  return question !== undefined && read === question;
}

/** Longer than any system allows between the taps of a double tap, by default. */
const READING_MS = 700;

export interface Task {
  isBusy: boolean;
  error: Error | undefined;
  /** The signal is aborted when the member leaves the screen, or the page is hidden. */
  run(work: (signal: AbortSignal) => Promise<unknown>): void;
  /** It keeps one after which the work `mayBeDone`. */
  forgetError(): void;
  /** Like `go`, unless the member has left the screen since the task began. */
  go: typeof go;
}

/** One thing at a time that the member has asked for, so that a double tap does not pay twice. */
export function useTask(): Task {
  const [state, setState] = useState<{ isBusy: boolean; error?: Error }>({ isBusy: false });
  const [guard] = useState({ isBusy: false, isLeft: false });
  return {
    isBusy: state.isBusy,
    error: state.error,
    forgetError: () => setState((it) => (mayBeDone(it.error) ? it : { isBusy: it.isBusy })),
    go: (...where) => void (guard.isLeft || go(...where)),
    run(work) {
      if (guard.isBusy) return;
      Object.assign(guard, { isBusy: true, isLeft: false });
      setState({ isBusy: true });
      const [waiting, listening] = [new AbortController(), new AbortController()];
      const giveUp = () => waiting.abort(new Error("You left this screen, so it was not done."));
      const { signal } = listening;
      addEventListener("hashchange", () => ((guard.isLeft = true), giveUp()), { signal });
      addEventListener("visibilitychange", () => document.hidden && giveUp(), { signal });
      // The back button can bring a page out of the browser's cache, with all that it was doing.
      addEventListener("pagehide", giveUp, { signal });
      const end = (error?: Error) => {
        listening.abort();
        guard.isBusy = false;
        setState({ isBusy: false, error });
      };
      // The spinner is drawn first, since verifying notes keeps the page busy.
      setTimeout(() => work(waiting.signal).then(() => end(), end), 30);
    },
  };
}

/** Whether the work that threw this must not be begun again. */
export function mayBeDone(error: unknown): boolean {
  return error instanceof Problem && !error.mayRepeat;
}

function useWindow<T>(read: () => T, events: string[]): T {
  const [value, setValue] = useState(read);
  useEffect(() => {
    const refresh = () => setValue(read());
    refresh();
    events.forEach((name) => addEventListener(name, refresh));
    return () => events.forEach((name) => removeEventListener(name, refresh));
  }, []);
  return value;
}
