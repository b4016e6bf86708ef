// Reading LMDB's file with every step checked. LMDB's pages have no checksum, and it trusts them: a flipped
// bit can make it skip a record, follow a pointer to an old copy, or end the process.

import { readSync } from "node:fs";
import { damaged } from "./wallet/store/kinds.ts";

/** A record, with its key. The caller checks the bytes of both. */
export type Entry = [key: string, value: Buffer];

/** The last commit in a file that nobody is writing. Damage in any page that a call needs is error 704. */
export class Pages {
  readonly #pageBytes: number;
  readonly #meta: Meta;
  readonly #free = new Set<number>();
  readonly #root: Branch | undefined;

  constructor(
    private readonly file: number,
    private readonly fileBytes: number,
  ) {
    const first = this.#metaAt(0);
    this.#pageBytes = first.pageBytes;
    const second = this.#metaAt(first.pageBytes);
    const [meta, earlier] = second.commit > first.commit ? [second, first] : [first, second];
    this.#meta = meta;
    expect(first.pageBytes === second.pageBytes);
    // A compacted copy has no earlier commit.
    expect(meta.commit === earlier.commit + 1 || earlier.commit === 0);
    // Or else a damaged number has made the last commit look like the earlier one.
    expect(this.#lastWrite(earlier) <= this.#lastWrite(meta));
    const [freeRoot, root] = meta.roots;
    expect(!root || root.page !== freeRoot?.page);
    const freeLists = () => [...this.#leaves(freeRoot && { ...freeRoot, isNumeric: true })].flat();
    for (const list of freeLists()) this.#addFree(list.value());
    // A write would overwrite a list that names a page of its own.
    for (const list of freeLists()) list.value();
    // The last pages are not in the file if they were freed before they were written.
    expect(meta.lastPage <= 2 * (fileBytes / this.#pageBytes + this.#free.size));
    this.#root = root;
  }

  get commit(): number {
    return this.#meta.commit;
  }

  /**
   * For each key its record, or else its neighbours, one of which it would be if its key were damaged.
   * Each is read once, since thousands of new keys can have one large neighbour.
   */
  around(keys: string[]): Entry[] {
    return [...new Set(keys.flatMap((key) => this.#around(key)))].map(entryOf);
  }

  #around(text: string): Node[] {
    const key = Buffer.from(text);
    const [leaf = []] = this.#leaves(this.#root, (it) => !it.high || it.high.compare(key) > 0);
    const found = leaf.find((it) => it.key.equals(key));
    if (found) return [found];
    // A damaged key in a branch leads the search into the leaf beside the right one.
    const { low, high } = leaf[0]?.branch ?? {};
    const touches = (it: Branch) => !isAfter(it.low, high) && !isAfter(low, it.high);
    const near = [...this.#leaves(this.#root, touches)].flat();
    const next = near.filter((it) => isAfter(key, it.key)).length;
    return near.slice(Math.max(next - 1, 0), next + 1);
  }

  *all(): Generator<Entry> {
    for (const leaf of this.#leaves(this.#root)) yield* leaf.map(entryOf);
  }

  /** A sound file can be short too, so only reading all that is in use tells whether it was cut. */
  expectWhole(): void {
    if (this.fileBytes >= (this.#meta.lastPage + 1) * this.#pageBytes) return;
    expect(this.fileBytes % this.#pageBytes === 0);
    for (const leaf of this.#leaves(this.#root)) leaf.forEach(entryOf);
  }

  /** In the order of their keys. With no choice it keeps no page in memory. */
  *#leaves(branch: Branch | undefined, isWanted?: (branch: Branch) => boolean): Generator<Node[]> {
    if (!branch || isWanted?.(branch) === false) return;
    const nodes = branch.nodes ?? this.#nodes(branch);
    if (isWanted) branch.nodes = nodes;
    if (!nodes[0]!.child) yield nodes;
    else for (const { child } of nodes) yield* this.#leaves(child, isWanted);
  }

  #nodes(branch: Branch): Node[] {
    const page = this.#pages(branch.page, 1, branch.commitMax);
    const [flags, lower, upper] = [6, 4, 2].map((back) => page.readUInt16LE(HEADER - back));
    expect(flags === (branch.depth === 1 ? LEAF : BRANCH) && lower! > 0 && lower! % 2 === 0);
    const [nodes, commitMax]: [Node[], number] = [[], word(page, WORD)];
    const ends = new Map<number, number>();
    for (let slot = 0; slot < lower!; slot += 2) {
      const start = HEADER + part(page, HEADER + slot, 2).readUInt16LE();
      const head = part(page, start, NODE_HEADER);
      const [size, kind] = [head.readUInt32LE(), head.readUInt16LE(4)];
      const stored = part(page, start + NODE_HEADER, head.readUInt16LE(6));
      const dataBytes = flags === BRANCH ? 0 : kind === BIG ? 3 * WORD : size;
      const data = part(page, start + NODE_HEADER + stored.length, dataBytes);
      expect(kind === 0 || (kind === BIG && flags === LEAF));
      ends.set(start, start + NODE_HEADER + 2 * Math.ceil((stored.length + dataBytes) / 2));
      nodes.push({
        branch,
        key: branch.isNumeric ? Buffer.from(stored).reverse() : stored,
        value: () => (kind === BIG ? this.#overflow(data, size) : data),
        child:
          flags === BRANCH
            ? { ...branch, page: size, depth: branch.depth - 1, commitMax }
            : undefined,
      });
    }
    // The nodes fill the page's end without a gap, so none can be left out of the count.
    let end: number | undefined = HEADER + upper!;
    for (const _ of nodes) end = ends.get(end!);
    expect(end === page.length);

    const keys = nodes.slice(flags === BRANCH ? 1 : 0).map(({ key }) => key);
    expect(!isAfter(branch.low, keys[0]));
    for (const [i, key] of keys.entries()) {
      const next = keys[i + 1] ?? branch.high;
      expect(!next || isAfter(next, key));
      if (flags === BRANCH) nodes[i]!.child!.high = nodes[i + 1]!.child!.low = key;
    }
    return nodes;
  }

  #overflow(pointer: Buffer, size: number): Buffer {
    const count = word(pointer, 2 * WORD);
    const pages = this.#pages(word(pointer, 0), count, this.#meta.commit);
    expect(pages.readUInt16LE(HEADER - 6) === OVERFLOW && pages.readUInt32LE(HEADER - 4) === count);
    return part(pages, HEADER, size);
  }

  /** A free page may hold an old copy of the right one. One that is newer than its pointer was overwritten. */
  #pages(first: number, count: number, commitMax: number): Buffer {
    this.#expectInUse(first, count);
    const pages = this.#read(first * this.#pageBytes, count * this.#pageBytes);
    expect(word(pages, 0) === first && word(pages, WORD) >= 0 && word(pages, WORD) <= commitMax);
    return pages;
  }

  #expectInUse(first: number, count: number): void {
    expect(first >= 2 && count >= 1 && first + count - 1 <= this.#meta.lastPage);
    for (let page = first; page < first + count; page++) expect(!this.#free.has(page));
  }

  /** After a count come page numbers. A negative one is the length of the run at the next, and 0 is a gap. */
  #addFree(list: Buffer): void {
    expect(word(list, 0) >= 0);
    for (let i = 1; i <= word(list, 0); i++) {
      const item = word(list, i * WORD);
      if (item === 0) continue;
      const [count, first] = item < 0 ? [-item, word(list, ++i * WORD)] : [1, item];
      this.#expectInUse(first, count);
      for (let page = first; page < first + count; page++) this.#free.add(page);
    }
  }

  #metaAt(start: number): Meta {
    const page = this.#read(start, TREES + 2 * TREE + 2 * WORD);
    const trees = [TREES, TREES + TREE];
    expect(page.readUInt16LE(HEADER - 6) === META && page.readUInt32LE(HEADER) === MAGIC);
    expect(page.readUInt32LE(HEADER + 4) === VERSION);
    expect((page.readUInt16LE(TREES + 4) & ~OPENING_FLAGS) === NUMERIC_KEYS);
    expect(page.readUInt16LE(TREES + TREE + 4) === 0);
    const [lastPage, commit] = [0, WORD].map((at) => word(page, TREES + 2 * TREE + at));
    const roots = trees.map((at) => {
      const [root, depth] = [word(page, at + TREE - WORD), page.readUInt16LE(at + 6)];
      return root === NO_PAGE ? undefined : { page: root, depth, commitMax: commit! };
    });
    return { pageBytes: page.readUInt32LE(TREES), roots, lastPage: lastPage!, commit: commit! };
  }

  /** The number of the commit that wrote the roots. */
  #lastWrite({ roots }: Meta): number {
    const writeOf = (page: number) => word(this.#read(page * this.#pageBytes, HEADER), WORD);
    return Math.max(...roots.map((root) => (root ? writeOf(root.page) : 0)));
  }

  #read(start: number, length: number): Buffer {
    expect(start >= 0 && start + length <= this.fileBytes);
    const bytes = Buffer.allocUnsafe(length);
    expect(readSync(this.file, bytes, 0, length, start) === length);
    return bytes;
  }
}

/** The first two pages, which commits write in turn. */
interface Meta {
  pageBytes: number;
  /** Of the tree of free pages, and of the records. */
  roots: (Branch | undefined)[];
  lastPage: number;
  commit: number;
}

/** A pointer to a page, whose keys are from `low` up to just below `high`. */
interface Branch {
  page: number;
  /** It is 1 for a leaf. */
  depth: number;
  commitMax: number;
  isNumeric?: boolean;
  low?: Buffer;
  high?: Buffer;
  nodes?: Node[];
}

interface Node {
  branch: Branch;
  key: Buffer;
  value(): Buffer;
  child: Branch | undefined;
}

// These follow `MDB_page_header`, `MDB_node`, `MDB_db` and `MDB_meta` in the `mdb.c` of the package `lmdb`.
const WORD = ["arm", "ia32"].includes(process.arch) ? 4 : 8;
const HEADER = 2 * WORD + 8;
const NODE_HEADER = 8;
const TREES = HEADER + 8 + 2 * WORD;
const TREE = 8 + 5 * WORD;
const [MAGIC, VERSION] = [0xbeefc0de, 2];
const [BRANCH, LEAF, OVERFLOW, META] = [1, 2, 4, 8];
const [NUMERIC_KEYS, OPENING_FLAGS] = [0x08, 0x5000];
const BIG = 1;
const NO_PAGE = -1;

const entryOf = (node: Node): Entry => [node.key.toString(), node.value()];
const isAfter = (key?: Buffer, other?: Buffer) => !!key && !!other && key.compare(other) > 0;

function word(bytes: Buffer, start: number): number {
  const it = part(bytes, start, WORD);
  return WORD === 8 ? Number(it.readBigInt64LE()) : it.readInt32LE();
}

function part(bytes: Buffer, start: number, length: number): Buffer {
  expect(start + length <= bytes.length);
  return bytes.subarray(start, start + length);
}

function expect(isSound: boolean): void {
  if (!isSound) throw damaged();
}
