// `node build.mjs` writes the wallet into `dist/`. With `--check` it fails if that would change
// anything. With `--tests` it builds the tests into `.build/`, since Node 20 cannot run TypeScript.
// With `--library` it leaves only the licences in `lib/`, which `tsc` then fills.

import { createHash } from "node:crypto";
import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { basename } from "node:path";
import { build } from "esbuild";

process.chdir(import.meta.dirname);

if (process.argv.includes("--tests")) {
  rmSync(".build", { recursive: true, force: true });
  const entryPoints = [
    "core/node.ts",
    "test/*.test.ts",
    "browser-test/*.test.ts",
    "browser-test/long-run.ts",
    "browser-test/restoring.ts",
    "browser-test/till.ts",
    "browser-test/timing.ts",
    { in: "core/node-thread.ts", out: "browser-test/node-thread" },
  ];
  const forNode = { platform: "node", format: "esm", packages: "external", sourcemap: "inline" };
  await build({ entryPoints, outdir: ".build", outbase: ".", bundle: true, ...forNode });
} else if (process.argv.includes("--library")) {
  rmSync("lib", { recursive: true, force: true });
  for (const name of ["LICENSE-APACHE", "LICENSE-MIT"]) cpSync(`../${name}`, `lib/${name}`);
} else {
  const wallet = ["app/main.tsx", "app/style.css"].map((file) => ({ in: file, out: "wallet" }));
  const files = await bundle([...wallet, { in: "app/crew.ts", out: "crew" }]);
  for (const name of readdirSync("app/static").sort())
    files.set(name, readFileSync(`app/static/${name}`));
  // A browser fetches the files again only when the worker's bytes change, so they hold a hash.
  const version = createHash("sha256")
    .update(Buffer.concat([...files.values()]))
    .digest("hex");
  const paths = [...files.keys()].map((name) => (name === "index.html" ? "./" : name));
  const define = { VERSION: JSON.stringify(version), FILES: JSON.stringify(paths) };
  for (const [name, bytes] of await bundle({ worker: "app/worker.ts" }, define))
    files.set(name, bytes);

  mkdirSync("dist", { recursive: true });
  for (const [name, bytes] of files) {
    if (!process.argv.includes("--check")) writeFileSync(`dist/${name}`, bytes);
    else if (!readFileSync(`dist/${name}`).equals(bytes)) {
      console.error(`web/dist/${name} is out of date: run \`npm run build\` in web/`);
      process.exitCode = 1;
    }
  }
}

async function bundle(entryPoints, define = {}) {
  const options = { bundle: true, minify: true, target: "es2022", outdir: "dist", write: false };
  const { outputFiles } = await build({ entryPoints, define, ...options });
  return new Map(outputFiles.map(({ path, contents }) => [basename(path), contents]));
}
