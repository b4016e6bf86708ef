import { useEffect, useMemo, useState } from "preact/hooks";
import { encodeQR } from "qr";
import { split } from "../../core/index.ts";

const FRAME_MS = 250;

/** One QR code, or a loop of them if the text is long. One that `isWhole` is for a phone's own camera. */
export function Qr(props: { text: string; isWhole?: boolean; isForBank?: boolean }) {
  const { text, isWhole, isForBank } = props;
  const parts = useMemo(() => (isWhole ? [text] : split(text)), [text]);
  const [tick, setTick] = useState(0);
  useEffect(() => {
    if (parts.length === 1) return;
    const timer = setInterval(() => setTick((tick) => tick + 1), FRAME_MS);
    return () => clearInterval(timer);
  }, [parts]);

  const index = tick % parts.length;
  // The banks' standard fixes the level of correction.
  const rows = encodeQR(parts[index]!, "raw", { ecc: isForBank ? "medium" : "low", border: 4 });
  const squares = rows.flatMap((row, y) =>
    row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : "")),
  );
  return (
    <figure>
      <svg role="img" aria-label="QR code" viewBox={`0 0 ${rows.length} ${rows.length}`}>
        <path d={squares.join("")} />
      </svg>
      {parts.length > 1 && (
        <figcaption>
          Part {index + 1} of {parts.length}. Hold it still until all are read.
        </figcaption>
      )}
    </figure>
  );
}
