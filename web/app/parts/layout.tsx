import type { ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { mayBeDone, useIsLong, useIsOnline, type Task } from "../hooks.ts";

export function Screen({ title, children }: { title: string; children: ComponentChildren }) {
  useLayoutEffect(() => scrollTo(0, 0), []);
  return (
    <main>
      <header>
        <a class="round" href="#" aria-label="Back to the wallet">
          <Icon name="back" />
        </a>
        <h1>{title}</h1>
        <Offline />
      </header>
      {children}
    </main>
  );
}

/** An amount in large type, which shrinks to stay on one line. */
export function Headline({ label, text }: { label: string; text: string }) {
  // With large text a rem grows, and the screen does not.
  const fontSize = `min(2.8rem, ${30 / text.length}rem, ${120 / text.length}vw)`;
  return (
    <output aria-label={label} style={{ fontSize }}>
      {text}
    </output>
  );
}

export function Offline() {
  return useIsOnline() ? null : <span class="badge offline">Offline</span>;
}

/** Fields, and the one button that acts on them. */
export function Form(props: {
  task: Task;
  action: string;
  isMinor?: boolean;
  isDisabled?: boolean;
  onSubmit(signal: AbortSignal): Promise<unknown>;
  children?: ComponentChildren;
}) {
  const { task, action, isMinor, isDisabled, onSubmit, children } = props;
  const isLong = useIsLong(task.isBusy);
  return (
    <form
      onSubmit={(event) => (event.preventDefault(), task.run(onSubmit))}
      onInput={task.forgetError}
    >
      {children}
      {task.error && (
        <p class="notice bad" role="alert">
          {task.error.message}
        </p>
      )}
      <button
        class={isMinor ? "" : "primary"}
        disabled={isDisabled || task.isBusy || mayBeDone(task.error)}
      >
        {task.isBusy && <span class="spinner" />}
        {action}
      </button>
      {isLong && <p class="notice wait">No answer has come yet. The wallet is still trying.</p>}
    </form>
  );
}

/** One that `isWhole` is never cut short, since people type it off the screen. */
export function Copy({ text, label, isWhole }: { text: string; label: string; isWhole?: boolean }) {
  const Field = isWhole ? "textarea" : "input";
  const [isCopied, setIsCopied] = useState(false);
  const copy = async () => {
    await navigator.clipboard.writeText(text);
    setIsCopied(true);
    setTimeout(() => setIsCopied(false), 2000);
  };
  return (
    <div class="copy">
      <Field
        readOnly
        aria-label={label}
        value={text}
        onFocus={(event: Event) => (event.currentTarget as HTMLInputElement).select()}
      />
      {navigator.clipboard && (
        <button type="button" onClick={copy}>
          {isCopied ? "Copied" : "Copy"}
        </button>
      )}
    </div>
  );
}

export function Icon({ name }: { name: keyof typeof ICONS }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={ICONS[name]} />
    </svg>
  );
}

const ICONS = {
  back: "M15 5l-7 7 7 7",
  send: "M12 19V5M6 11l6-6 6 6",
  receive: "M12 5v14M6 13l6 6 6-6",
  deposit: "M12 5v14M5 12h14",
  redeem: "M4 9l8-5 8 5zM6 12v5M12 12v5M18 12v5M4 20h16",
  menu: "M5 7h14M5 12h14M5 17h14",
  scan: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5M8 12h8",
  good: "M5 13l5 5 9-11",
  plain: "M5 12h14M13 6l6 6-6 6",
  wait: "M12 7v5l3 2M12 3a9 9 0 1 0 .01 0",
  bad: "M6 6l12 12M18 6L6 18",
};
