// Controls that know nothing of Trellis.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";

interface TextProps {
  class: string;
  label: string;
  placeholder: string;
  value: string;
  save: (text: string) => Promise<unknown> | undefined;
}

/** Text that is edited in place. Enter or leaving saves, Escape gives up, and a live update never disturbs the typing. */
export function Text({ label, value, save, ...rest }: TextProps) {
  const [draft, setDraft] = useState<string>();
  async function finish(): Promise<void> {
    if (draft !== undefined && draft.trim() !== value) await save(draft.trim());
    setDraft((latest) => (latest === draft ? undefined : latest));
  }
  function onKeyDown(event: KeyboardEvent): void {
    if (event.key === "Escape") setDraft(undefined);
    if (event.key !== "Enter" || event.isComposing) return;
    event.preventDefault();
    void finish();
  }
  return (
    <textarea
      {...rest}
      aria-label={label}
      rows={1}
      maxLength={200}
      spellcheck={false}
      enterkeyhint="done"
      value={draft ?? value}
      onInput={(event) => setDraft(event.currentTarget.value)}
      onKeyDown={onKeyDown}
      onBlur={finish}
    />
  );
}

interface SlowButtonProps {
  class: string;
  act: () => Promise<unknown>;
  children: ComponentChildren;
}

/** It ignores presses while it is busy. Were it disabled, it would lose the keyboard's focus. */
export function SlowButton({ act, ...rest }: SlowButtonProps) {
  const [isBusy, setBusy] = useState(false);
  function onClick(): void {
    if (isBusy) return;
    setBusy(true);
    void act().finally(() => setBusy(false));
  }
  return <button {...rest} type="button" aria-busy={isBusy} onClick={onClick} />;
}

export const Avatar = ({ name }: { name: string }) => (
  <span class="avatar" aria-hidden="true">
    {Array.from(name)[0]}
  </span>
);

export const count = (number: number, noun: string): string => `${number} ${noun}${number === 1 ? "" : "s"}`;
