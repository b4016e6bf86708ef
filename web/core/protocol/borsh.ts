// Borsh, as far as the protocol uses it. Each type is declared once, and that gives its bytes,
// its JSON form and its TypeScript type.

import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Code, Problem } from "../errors.ts";

/** Bytes as lower-case hex, which can be compared with `===`, used as a key, and stored. */
export type Hex = string;

export interface Codec<T> {
  write(value: T): Uint8Array;
  read(take: (count: number) => Uint8Array): T;
  fromJson(json: unknown): T;
}

export type Value<C> = C extends Codec<infer T> ? T : never;
type Values<Fields> = { [Name in keyof Fields]: Value<Fields[Name]> };
type Codecs = Record<string, Codec<unknown>>;

export function decode<T>(codec: Codec<T>, input: Uint8Array): T {
  let offset = 0;
  const value = codec.read((count) => {
    expect(count <= input.length - offset);
    return input.subarray(offset, (offset += count));
  });
  expect(offset === input.length);
  return value;
}

export function decodeJson<T>(codec: Pick<Codec<T>, "fromJson">, text: string): T {
  // `JSON.parse` would round an amount above 2^53, so it gets to see each number as a string.
  // A string that is never closed matches too, or the search would start over at each quote in it.
  const quoted = () =>
    text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"?|(\d+)/g, (all, digits) => (digits ? `"${all}"` : all));
  return codec.fromJson(orMalformed(() => JSON.parse(quoted()) as unknown));
}

export function equal<T>(codec: Codec<T>, a: T, b: T): boolean {
  return bytesToHex(codec.write(a)) === bytesToHex(codec.write(b));
}

export const random32 = (): Hex => bytesToHex(randomBytes(32));

export const u64 = unsigned(8);
export const u32 = convert(unsigned(4), Number, BigInt);
export const u8: Codec<number> = {
  ...convert(unsigned(1), Number, BigInt),
  // A restore reads and writes a million of these, which is too many for big integers.
  write: (byte) => (expect((byte & 255) === byte), Uint8Array.of(byte)),
  read: (take) => take(1)[0]!,
};
export const bool = convert(u8, (byte) => (expect(byte <= 1), byte === 1), Number);
export const bytes32 = bytes(32);

export const string: Codec<string> = {
  write(text) {
    const utf8 = new TextEncoder().encode(text);
    return concatBytes(u32.write(utf8.length), utf8);
  },
  read(take) {
    const utf8 = take(u32.read(take));
    return orMalformed(() =>
      new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(utf8),
    );
  },
  fromJson: (json) => (expect(typeof json === "string"), json as string),
};

export function bytes(length: number): Codec<Hex> {
  const write = (hex: Hex) => (
    expect(hex.length === 2 * length),
    orMalformed(() => hexToBytes(hex))
  );
  return {
    write,
    read: (take) => bytesToHex(take(length)),
    fromJson: (json) => bytesToHex(write(string.fromJson(json))),
  };
}

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    write: (items) => concatBytes(u32.write(items.length), ...items.map((it) => item.write(it))),
    read(take) {
      // Nothing is set aside for the count, so a false one ends when the bytes do.
      const items = [];
      for (let left = u32.read(take); left > 0; left--) items.push(item.read(take));
      return items;
    },
    fromJson(json) {
      expect(Array.isArray(json));
      return json.map((it) => item.fromJson(it));
    },
  };
}

export function option<T>(item: Codec<T>): Codec<T | null> {
  return {
    write: (value) => (value === null ? u8.write(0) : concatBytes(u8.write(1), item.write(value))),
    read: (take) => (bool.read(take) ? item.read(take) : null),
    fromJson: (json) => (json === null ? null : item.fromJson(json)),
  };
}

/** A last field that JSON may leave out, and that then has no bytes. So bytes cannot show that it is there. */
export function omittable<T>(item: Codec<T>): Codec<T | undefined> {
  return {
    write: (value) => (value === undefined ? new Uint8Array() : item.write(value)),
    read: () => undefined,
    fromJson: (json) => (json === undefined ? undefined : item.fromJson(json)),
  };
}

/** Fields follow each other in the order of their declaration. */
export function struct<Fields extends Codecs>(fields: Fields): Codec<Values<Fields>> {
  const entries = Object.entries(fields);
  const build = (get: (name: string, codec: Codec<unknown>) => unknown) =>
    Object.fromEntries(entries.map(([name, codec]) => [name, get(name, codec)])) as Values<Fields>;
  return {
    write: (value) => concatBytes(...entries.map(([name, codec]) => codec.write(value[name]))),
    read: (take) => build((_, codec) => codec.read(take)),
    fromJson(json) {
      expect(isObject(json) && Object.keys(json).every((name) => Object.hasOwn(fields, name)));
      return build((name, codec) => codec.fromJson(json[name]));
    },
  };
}

export type OneOf<Cases> = {
  [Kind in keyof Cases]: { kind: Kind; value: Value<Cases[Kind]> };
}[keyof Cases];

/** Cases are numbered from 0 in the order of their declaration. */
export function oneOf<Cases extends Codecs>(cases: Cases): Codec<OneOf<Cases>> {
  const kinds = Object.keys(cases);
  const build = (kind: string | undefined, get: (codec: Codec<unknown>) => unknown) => {
    expect(kind !== undefined && kinds.includes(kind));
    return { kind, value: get(cases[kind]!) } as OneOf<Cases>;
  };
  return {
    write: ({ kind, value }) =>
      concatBytes(u8.write(kinds.indexOf(kind as string)), cases[kind]!.write(value)),
    read: (take) => build(kinds[u8.read(take)], (codec) => codec.read(take)),
    fromJson(json) {
      expect(isObject(json) && Object.keys(json).length === 1);
      return build(Object.keys(json)[0], (codec) => codec.fromJson(Object.values(json)[0]));
    },
  };
}

/** A byte that JSON writes as a name. */
export function named<const Name extends string>(...names: Name[]): Codec<Name> {
  const known = (name: unknown) => (expect(names.includes(name as Name)), name as Name);
  return {
    write: (name) => u8.write(names.indexOf(name)),
    read: (take) => known(names[u8.read(take)]),
    fromJson: known,
  };
}

/** The values of `codec` that pass a test. */
export function where<T>(codec: Codec<T>, isValid: (value: T) => boolean): Codec<T> {
  const checked = (value: T) => (expect(isValid(value)), value);
  return convert(codec, checked, checked);
}

function convert<A, B>(codec: Codec<A>, from: (a: A) => B, to: (b: B) => A): Codec<B> {
  return {
    write: (value) => codec.write(to(value)),
    read: (take) => from(codec.read(take)),
    fromJson: (json) => from(codec.fromJson(json)),
  };
}

function unsigned(size: number): Codec<bigint> {
  const fitting = (value: bigint) => (expect(BigInt.asUintN(8 * size, value) === value), value);
  return {
    write(value) {
      const buffer = new ArrayBuffer(8);
      new DataView(buffer).setBigUint64(0, fitting(value), true);
      return new Uint8Array(buffer, 0, size);
    },
    read: (take) => take(size).reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n),
    fromJson(json) {
      expect(typeof json === "string" && /^\d{1,20}$/.test(json));
      return fitting(BigInt(json));
    },
  };
}

export function isObject(json: unknown): json is Record<string, unknown> {
  return typeof json === "object" && json !== null && !Array.isArray(json);
}

function orMalformed<T>(parse: () => T): T {
  try {
    return parse();
  } catch {
    throw malformed();
  }
}

function expect(condition: boolean): asserts condition {
  if (!condition) throw malformed();
}

function malformed(): Problem {
  return new Problem(Code.malformed, "A message is cut short, or is not in the right form.");
}
