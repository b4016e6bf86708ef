/** Whole numbers below `end`, by Mulberry32. */
export function seeded(state: number): (end: number) => number {
  return (end) => {
    let x = (state = (state + 0x6d2b79f5) | 0);
    x = Math.imul(x ^ (x >>> 15), x | 1);
    x ^= x + Math.imul(x ^ (x >>> 7), x | 61);
    return ((x ^ (x >>> 14)) >>> 0) % end;
  };
}
