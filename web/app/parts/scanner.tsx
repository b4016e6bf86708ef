import { useEffect, useRef, useState } from "preact/hooks";
import { decodeQR } from "qr/decode.js";
import { Joiner } from "../../core/index.ts";

const LOOK_PAUSE_MS = 40;

/** Shows the camera until it has read a whole text. */
export function Scanner({ onText }: { onText(text: string): void }) {
  const video = useRef<HTMLVideoElement>(null);
  const latest = useRef(onText);
  latest.current = onText;
  const [progress, setProgress] = useState(0);
  const [hasFailed, setHasFailed] = useState(false);

  useEffect(() => {
    const end = new AbortController();
    scan(video.current!, end.signal, setProgress).then(
      (text) => text && latest.current(text),
      () => setHasFailed(true),
    );
    return () => end.abort();
  }, []);

  if (hasFailed)
    return <p class="notice bad">The camera cannot be used. Allow it, or paste the text.</p>;
  return (
    <div class="scanner">
      <video ref={video} muted playsInline />
      {progress > 0 && <progress value={progress} />}
    </div>
  );
}

async function scan(
  video: HTMLVideoElement,
  signal: AbortSignal,
  onProgress: (part: number) => void,
) {
  const camera = await navigator.mediaDevices.getUserMedia({
    video: { facingMode: "environment", width: { ideal: 1280 } },
  });
  try {
    video.srcObject = camera;
    await video.play();
    const canvas = document.createElement("canvas");
    const joiner = new Joiner();
    while (!signal.aborted) {
      const seen = look(video, canvas);
      const text = seen && joiner.add(seen);
      if (text) return text.toLowerCase();
      onProgress(joiner.progress);
      await new Promise((resolve) => setTimeout(resolve, LOOK_PAUSE_MS));
    }
    return undefined;
  } finally {
    camera.getTracks().forEach((track) => track.stop());
  }
}

function look(video: HTMLVideoElement, canvas: HTMLCanvasElement): string | undefined {
  const [width, height] = [(canvas.width = video.videoWidth), (canvas.height = video.videoHeight)];
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  try {
    context.drawImage(video, 0, 0);
    return decodeQR(context.getImageData(0, 0, width, height));
  } catch {
    return undefined;
  }
}
