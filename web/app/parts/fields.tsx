import { useId, useState } from "preact/hooks";
import { figure, hasDecimals } from "../wording.ts";
import { Icon } from "./layout.tsx";
import { Scanner } from "./scanner.tsx";

interface Field {
  value: string;
  onChange(value: string): void;
}

export function AmountField({ value, onChange, hint }: Field & { hint: string }) {
  return (
    <div class="field amount">
      <input
        aria-label="Amount"
        inputMode={hasDecimals() ? "decimal" : "numeric"}
        autoComplete="off"
        placeholder={figure(0n)}
        value={value}
        onInput={(event) => onChange(event.currentTarget.value)}
      />
      <small>{hint}</small>
    </div>
  );
}

export function TextField({ label, value, onChange }: Field & { label: string }) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <input
        {...{ id, value, ...PRIVATE }}
        onInput={(event) => onChange(event.currentTarget.value)}
      />
    </div>
  );
}

/** A code to paste. With `onScan` it can also be read from a QR code. */
export function CodeField(
  props: Field & { label: string; placeholder: string; onScan?(text: string): void },
) {
  const { label, placeholder, value, onChange, onScan } = props;
  const [isScanning, setIsScanning] = useState(false);
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      {onScan && (
        <button type="button" onClick={() => setIsScanning(!isScanning)}>
          <Icon name="scan" />
          {isScanning ? "Stop scanning" : "Scan a QR code"}
        </button>
      )}
      {isScanning ? (
        <Scanner onText={(text) => (setIsScanning(false), onChange(text), onScan?.(text))} />
      ) : (
        <input
          class="code"
          {...{ id, placeholder, value, ...PRIVATE }}
          onInput={(event) => onChange(event.currentTarget.value)}
        />
      )}
    </div>
  );
}

export function WordsField({ value, onChange }: Field) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>Your 12 words</label>
      <textarea
        {...{ id, value, ...PRIVATE }}
        rows={3}
        placeholder="Type them in order, or paste your backup"
        onInput={(event) => onChange(event.currentTarget.value)}
      />
      <small>
        This moves all your money here, and empties any other device with these words. It cancels
        payments that nobody has collected, unless they are locked. The mint will see that your past
        payments were one person's.
      </small>
    </div>
  );
}

/** A spelling checker may send what is typed to its maker. */
const PRIVATE = { spellcheck: false, autoCapitalize: "none", autoComplete: "off" } as const;
