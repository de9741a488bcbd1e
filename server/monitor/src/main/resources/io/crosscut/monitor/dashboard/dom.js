/** @typedef {Record<string, string | number>} Attributes */

const SVG_TAGS = new Set(["svg", "path", "line", "rect", "text"]);

/**
 * Strings among the children become text nodes, so no name is ever parsed as markup.
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {...(Node | string)} children
 * @returns {Element}
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`index.html has no element with id ${id}`);
  return element;
}

/**
 * Changes only what differs, so that selected text and open tooltips survive a refresh.
 * @param {string} id
 * @param {...(Node | string)} children
 * @returns {void}
 */
export function setContent(id, ...children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

/**
 * @param {Node} parent
 * @param {Node} template
 * @returns {void}
 */
function updateChildren(parent, template) {
  const oldChildren = [...parent.childNodes];
  const newChildren = [...template.childNodes];
  newChildren.forEach((newChild, index) => {
    const oldChild = oldChildren[index];
    if (oldChild === undefined) parent.appendChild(newChild);
    else if (oldChild.isEqualNode(newChild)) return;
    else if (oldChild.cloneNode().isEqualNode(newChild.cloneNode()))
      updateChildren(oldChild, newChild);
    else oldChild.replaceWith(newChild);
  });
  oldChildren.slice(newChildren.length).forEach((child) => child.remove());
}
