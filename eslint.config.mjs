import js from '@eslint/js';
import globals from 'globals';
import typescript from 'typescript-eslint';

export default typescript.config(
  js.configs.recommended,
  {files: ['tests/**/*.js'], languageOptions: {sourceType: 'commonjs', globals: globals.node}},
  {
    files: ['src/questions/web/page/**/*.{ts,tsx}'],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: {parserOptions: {projectService: true}},
  },
);
