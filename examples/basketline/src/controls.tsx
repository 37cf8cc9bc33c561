// Controls that know nothing of Trellis.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";

interface TextProps {
  class: string;
  label: string;
  placeholder: string;
  value: string;
  /** It changes whenever the value may have been erased. */
  generation: number;
  save: (text: string) => Promise<unknown> | undefined;
}

interface Draft {
  text: string;
  began: { value: string; generation: number };
}

/**
 * Text that is edited in place. Enter or leaving saves, Escape gives up, and another's edit does not disturb the typing.
 * A draft is a copy of the text that it began with. So it is dropped if that may have been erased, or leaves the page.
 */
export function Text({ label, value, generation, save, ...rest }: TextProps) {
  const [typed, setDraft] = useState<Draft>();
  const isVoid = typed && typed.began.generation !== generation && typed.began.value !== value;
  if (isVoid) setDraft(undefined);
  // The browser also blurs a field that is moved or removed, and then calls the handler of the last render.
  const draft = useRef<Draft | undefined>(undefined);
  draft.current = isVoid ? undefined : typed;
  useLayoutEffect(
    () => () => {
      draft.current = undefined;
    },
    [],
  );
  async function finish(): Promise<void> {
    const saved = draft.current;
    if (saved && saved.text.trim() !== value) await save(saved.text.trim());
    setDraft((latest) => (latest === saved ? undefined : latest));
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
      value={draft.current?.text ?? value}
      onInput={(event) => setDraft({ text: event.currentTarget.value, began: draft.current?.began ?? { value, generation } })}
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
