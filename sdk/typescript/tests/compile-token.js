// Prints the ABI and the bytecode of OpenZeppelin's ERC-20 with permits.

import { readFileSync } from "node:fs";
import process from "node:process";
import solc from "solc";

const content = `
  import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";
  contract Token is ERC20Permit {
    constructor(address holder) ERC20("Token", "T") ERC20Permit("Token") { _mint(holder, 1e12); }
  }`;
const outputSelection = { token: { Token: ["abi", "evm.bytecode.object"] } };
const input = { language: "Solidity", sources: { token: { content } }, settings: { outputSelection } };
const readImport = (path) => ({ contents: readFileSync(`node_modules/${path}`, "utf8") });
const { abi, evm } = JSON.parse(solc.compile(JSON.stringify(input), { import: readImport })).contracts.token.Token;
process.stdout.write(JSON.stringify({ abi, bytecode: evm.bytecode.object }));
