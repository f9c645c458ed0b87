import javascript from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/", "**/.venv/"] },
  javascript.configs.recommended,
  { rules: { eqeqeq: "error", "no-shadow": "error", "no-var": "error", "prefer-const": "error" } },
  { files: ["crates/tilbury-gateway/status_page/**"], languageOptions: { globals: globals.browser } },
  { files: ["packages/verifier/*.js"], languageOptions: { globals: globals["shared-node-browser"] } },
  { files: ["**/{benchmarks,contracts,examples,scripts,test,tests}/**"], languageOptions: { globals: globals.nodeBuiltin } },
  // The browser tests pass functions to the page.
  { files: ["**/tests/browser/**"], languageOptions: { globals: globals.browser } },
];
