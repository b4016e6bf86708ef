import { useEffect, useState } from "preact/hooks";

/** Shows another screen. With `replace`, going back skips the one that is left. */
export function go(route: string, how: "push" | "replace" = "push"): void {
  if (how === "push") location.hash = route;
  else location.replace(`#${route}`);
}

export const useRoute = () => useWindow(() => location.hash.slice(1), ["hashchange"]);
export const useIsOnline = () => useWindow(() => navigator.onLine, ["online", "offline"]);
export const useIsVisible = () => useWindow(() => !document.hidden, ["visibilitychange"]);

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

export interface Task {
  isBusy: boolean;
  error: Error | undefined;
  run(work: () => Promise<unknown>): void;
}

/** One thing at a time that the member has asked for, so that a double tap does not pay twice. */
export function useTask(): Task {
  const [state, setState] = useState<{ isBusy: boolean; error?: Error }>({ isBusy: false });
  const [guard] = useState({ isBusy: false });
  const end = (error?: Error) => ((guard.isBusy = false), setState({ isBusy: false, error }));
  return {
    isBusy: state.isBusy,
    error: state.error,
    run(work) {
      if (guard.isBusy) return;
      guard.isBusy = true;
      setState({ isBusy: true });
      // The spinner is drawn first, since verifying notes keeps the page busy.
      setTimeout(() => work().then(() => end(), end), 30);
    },
  };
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
