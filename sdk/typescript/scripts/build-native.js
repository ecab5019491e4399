// Builds the native module for this machine. KEYMEND_NATIVE_LIBRARY names one that is already built.

import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, rmSync } from "node:fs";
import process from "node:process";

function buildLibrary() {
  const command = "build --release --locked --package keymend-typescript";
  const output = execFileSync("cargo", [...command.split(" "), "--message-format=json-render-diagnostics"], {
    encoding: "utf8",
    maxBuffer: Infinity,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const messages = output.trim().split("\n").map((line) => JSON.parse(line));
  return messages.findLast((message) => message.target?.name === "keymend_typescript").filenames[0];
}

const library = process.env.KEYMEND_NATIVE_LIBRARY ?? buildLibrary();
const destination = `native/${process.platform}-${process.arch}.node`;
mkdirSync("native", { recursive: true });
// Overwriting a loaded library would crash its process.
rmSync(destination, { force: true });
copyFileSync(library, destination);
